package record

// CheckpointBoot is the boot under which a store saves its checkpoints.
const CheckpointBoot = "checkpoints"

// IsCheckpoint reports whether a store saved the record as a checkpoint. Any source has a level.
func (r *Record) IsCheckpoint() bool { return r.Teller.Level == "" && r.Teller.Boot == CheckpointBoot }
