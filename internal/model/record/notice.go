package record

// NoticeSource is the source of notices. Nobody can be enrolled under this name.
const NoticeSource = "kept:home"

// IsNotice reports whether a record is a network's notice on an all-clear, or the end of one; see package homeonly.
// It is stored and crosses as an observation does. But nobody reported it, so it is neither listed nor counted as one.
func (r *Record) IsNotice() bool { return r.Value.Kind == Withdrawn && r.Teller.Source == NoticeSource }
