# A disk that was lost during a drain wedged the map

**Found by** a model that tested release 0.3.0 as real processes.

**How it showed.** While a dead store was being drained, another got an empty disk. It never refilled, and the map never settled.

**Cause.** Under an unsettled map of the root, a refill needs the replicas of the last map too, and so the dead store. The map waited for the refill.

**Fix.** A map settles without such a replica, as it does without a dead one, if the partition is whole on a majority. Passing over the whole store would not do: one damaged block on each of two stores would then leave no majority.

**Tests.** `TestADiskThatIsLostWhileADeadStoreIsDrainedRefills`.

**Cost.** One new call between stores, `store/stalled`, made only while a map is unsettled.
