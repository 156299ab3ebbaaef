package version

// Newest is the latest cluster version that this program serves. Release 0.5.0 has the first, which is 5.
const Newest = 5
