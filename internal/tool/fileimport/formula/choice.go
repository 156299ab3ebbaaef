package formula

import (
	"reflect"
	"slices"
)

// A chooser gives one of n arguments. It reads the value of each that decides which, and returns the place of the chosen one, or else a value.
type chooser func(n int, value func(int) any) (place int, otherwise any)

const none = -1

// choice is a function that works out only the arguments that it needs, unless it is in an array formula.
func choice(least, most int, choose chooser) function {
	return function{least, most, func(s scope, args []expression) any {
		if s.Array {
			return s.chooseInArray(s.evalAll(args), choose)
		}
		place, v := choose(len(args), func(i int) any { return s.one(s.attempt(args[i])) })
		if place == none {
			return v
		}
		return s.eval(args[place])
	}}
}

// chooseInArray chooses for each place, if what decides has several.
func (s scope) chooseInArray(args []any, choose chooser) any {
	among := func(args []any) any {
		place, v := choose(len(args), func(i int) any { return s.one(args[i]) })
		if place == none {
			return v
		}
		return args[place]
	}
	if !isSeveral(args[0]) {
		return among(args)
	}
	return s.each(args, func(single []any) any {
		if v := among(single); v != nil {
			return v
		}
		return emptyZero{}
	})
}

func chooseIf(n int, value func(int) any) (int, any) {
	if truth(value(0)) {
		return 1, nil
	} else if n > 2 {
		return 2, nil
	}
	return none, false
}

func chooseFirst(n int, value func(int) any) (int, any) {
	for i := 0; i+1 < n; i += 2 {
		if truth(value(i)) {
			return i + 1, nil
		}
	}
	return none, notFound
}

func chooseEqual(n int, value func(int) any) (int, any) {
	for i, key := 1, value(0); i < n; i += 2 {
		if i == n-1 {
			return i, nil
		} else if v := value(i); differOn(reflect.TypeOf(v) != reflect.TypeOf(sound(key)) && (key != nil || !is[string](v)), v) || compare(key, v, false) == 0 {
			return i + 1, nil
		}
	}
	return none, notFound
}

func chooseNth(n int, value func(int) any) (int, any) {
	if place := whole(value(0)); 0 < place && place < n {
		return place, nil
	}
	return none, badValue
}

func chooseUnless(failed func(any) bool) chooser {
	return func(_ int, value func(int) any) (int, any) {
		if v := value(0); !failed(v) {
			return none, v
		}
		return 1, nil
	}
}

func isNotFound(v any) bool { return differOn(v == anyFault, v) || v == notFound }

// logical is a function of truths. It passes over a range's texts.
func logical(f func([]bool) bool) function {
	return eager(1, many, func(_ scope, args []any) any {
		var all []bool
		for _, arg := range args {
			for _, v := range slices.DeleteFunc(gridOf(arg).values(), func(v any) bool { return is[*grid](arg) && is[string](v) }) {
				all = append(all, truth(v))
			}
		}
		if all == nil {
			return badValue
		}
		return f(all)
	})
}
