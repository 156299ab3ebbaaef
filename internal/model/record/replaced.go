package record

// ReplacedNote is the note of a withdrawal that only ends one boot's claim, because its witness has said
// something later in another. The witness has taken nothing back, so the places that it gave still stand.
const ReplacedNote = "replaced by a later report"

// FollowingNote is the note of a withdrawal that carries into one boot what its witness withdrew in another.
// It may be made long after that, so it takes away the places of its own boot alone.
const FollowingNote = "withdrawn in another boot"
