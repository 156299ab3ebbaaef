package verdict

// Speaks reports whether an entry of a row can by itself give a value or queue its fact. One that was plainly replaced cannot, nor can an echo.
func (e *Entry) Speaks() bool {
	replaced := e.Marks&wasReplaced != 0 && e.Marks&(didReadLater|didArriveLater) == 0
	return e.Marks.IsClaim() && !replaced && (e.Lineage != Repeat || e.Marks&isEcho == 0)
}
