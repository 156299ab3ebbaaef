package query

var NoteOfKeeping = noteOfKeeping
