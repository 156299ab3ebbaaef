package record

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// A Kind is the type of a value. Kinds past Withdrawn belong to later formats:
// they carry their bytes in Text, and are stored but given no weight.
type Kind uint8

// The kinds of value.
const (
	Text Kind = iota
	Number
	Bool
	Withdrawn // the source takes back its claim
)

// Limits on numbers.
const (
	MaxDigits = 18
	MaxExp    = 400
)

// A Value is what a report claims. Equal values are ==.
type Value struct {
	Text string // for Text and unknown kinds
	Mant int64  // a Number is Mant × 10^Exp, without trailing zeros; a Bool is 0 or 1
	Exp  int16
	Kind Kind
}

// TextValue returns a string as a value.
func TextValue(s string) Value { return Value{Kind: Text, Text: s} }

// BoolValue returns a boolean as a value.
func BoolValue(b bool) Value {
	if b {
		return Value{Kind: Bool, Mant: 1}
	}
	return Value{Kind: Bool}
}

// NumberValue returns mant × 10^exp as a value.
func NumberValue(mant int64, exp int16) Value {
	if mant == 0 {
		return Value{Kind: Number}
	}
	for mant%10 == 0 {
		mant, exp = mant/10, exp+1
	}
	return Value{Kind: Number, Mant: mant, Exp: exp}
}

// ParseNumber reads a JSON number exactly, with no trip through floating point.
func ParseNumber(s string) (Value, error) {
	if s == "" || s[0] != '-' && !isDigit(s[0]) || !isDigit(s[len(s)-1]) || !json.Valid([]byte(s)) {
		return Value{}, fmt.Errorf("%.40q is not a number", s)
	}
	digits, exp := s, int64(0)
	if at := strings.IndexAny(s, "eE"); at >= 0 {
		// A failed parse saturates, which the range check below refuses.
		exp, _ = strconv.ParseInt(s[at+1:], 10, 32)
		digits = s[:at]
	}
	whole, fraction, _ := strings.Cut(strings.TrimPrefix(digits, "-"), ".")
	all := whole + fraction
	trimmed := strings.TrimRight(all, "0")
	exp += int64(len(all) - len(trimmed) - len(fraction))
	trimmed = strings.TrimLeft(trimmed, "0")
	if trimmed == "" {
		return Value{Kind: Number}, nil
	}
	mant, err := strconv.ParseInt(trimmed, 10, 64)
	if err != nil || len(trimmed) > MaxDigits {
		return Value{}, fmt.Errorf("number has more than %d significant digits; send it as a string", MaxDigits)
	}
	if exp < -MaxExp || exp > MaxExp {
		return Value{}, fmt.Errorf("number's exponent is beyond ±%d", MaxExp)
	}
	if s[0] == '-' {
		mant = -mant
	}
	return Value{Kind: Number, Mant: mant, Exp: int16(exp)}, nil
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

// Canonical reports whether v is the one spelling of its value.
func (v Value) Canonical() bool {
	const bound = 1e18
	switch v.Kind {
	case Number:
		return v.Text == "" && -bound < v.Mant && v.Mant < bound && -MaxExp <= v.Exp && v.Exp <= MaxExp &&
			(v.Mant%10 != 0 || v.Mant == 0 && v.Exp == 0)
	case Bool:
		return v == BoolValue(v.Mant == 1)
	case Withdrawn:
		return v == Value{Kind: Withdrawn}
	default:
		return v.Mant == 0 && v.Exp == 0
	}
}

// String returns the value as people read it.
func (v Value) String() string {
	switch v.Kind {
	case Text:
		return v.Text
	case Number:
		return v.decimal()
	case Bool:
		return strconv.FormatBool(v.Mant == 1)
	case Withdrawn:
		return "(withdrawn)"
	default:
		return "(unreadable)"
	}
}

func (v Value) decimal() string {
	digits, negative := strings.CutPrefix(strconv.FormatInt(v.Mant, 10), "-")
	switch point := len(digits) + int(v.Exp); {
	case point > 21 || point < -5:
		digits += "e" + strconv.Itoa(int(v.Exp))
	case v.Exp >= 0:
		digits += strings.Repeat("0", int(v.Exp))
	case point > 0:
		digits = digits[:point] + "." + digits[point:]
	default:
		digits = "0." + strings.Repeat("0", -point) + digits
	}
	if negative {
		return "-" + digits
	}
	return digits
}

// MarshalJSON writes a string, number or boolean, and null for any other kind.
func (v Value) MarshalJSON() ([]byte, error) {
	switch v.Kind {
	case Text:
		if isPlain(v.Text) {
			return append(append(append(make([]byte, 0, len(v.Text)+2), '"'), v.Text...), '"'), nil
		}
		return json.Marshal(v.Text)
	case Number, Bool:
		return []byte(v.String()), nil
	default:
		return []byte("null"), nil
	}
}

// isPlain reports whether JSON spells s as it is.
func isPlain(s string) bool {
	return !strings.ContainsFunc(s, func(r rune) bool {
		return r < ' ' || r > '~' || r == '"' || r == '\\' || r == '<' || r == '>' || r == '&'
	})
}

// UnmarshalJSON reads a string, number or boolean, and null as Withdrawn.
func (v *Value) UnmarshalJSON(b []byte) (err error) {
	switch s := string(b); {
	case s == "null":
		*v = Value{Kind: Withdrawn}
	case s == "true" || s == "false":
		*v = BoolValue(s == "true")
	case len(s) >= 2 && s[0] == '"' && s[len(s)-1] == '"' && isPlain(s[1:len(s)-1]):
		*v = TextValue(s[1 : len(s)-1])
	case strings.HasPrefix(s, `"`):
		*v = Value{Kind: Text}
		err = json.Unmarshal(b, &v.Text)
	case strings.HasPrefix(s, "{") || strings.HasPrefix(s, "["):
		err = errors.New("must be a string, number or boolean")
	default:
		*v, err = ParseNumber(s)
	}
	return err
}

func (v Value) appendTo(dst []byte) []byte {
	dst = append(dst, byte(v.Kind))
	switch v.Kind {
	case Number:
		return binary.AppendVarint(binary.AppendVarint(dst, v.Mant), int64(v.Exp))
	case Bool:
		return append(dst, byte(v.Mant))
	case Withdrawn:
		return dst
	default:
		return appendText(dst, v.Text)
	}
}
