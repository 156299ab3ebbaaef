package record

// ReplacedNote is the note of a withdrawal that only ends one boot's claim, because its witness has said
// something later in another. The witness has taken nothing back, so the places that it gave still stand.
const ReplacedNote = "replaced by a later report"
