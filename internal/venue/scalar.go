package venue

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

var (
	// A comma or a point before three digits groups thousands in one country, and starts a fraction in the next.
	grouped = regexp.MustCompile(`^\d+([.,'’\pZ]\d{3})+$`)
	decimal = regexp.MustCompile(`^[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?$`)
	// YAML reads these as octal, and people as decimal. Up to 09 both agree.
	padded   = regexp.MustCompile(`^\+?0+([1-7][0-7]+)$`)
	prefixed = regexp.MustCompile(`^0[xob]`)
	nonDigit = regexp.MustCompile(`\D`)
)

// setScalar reads a number or a truth value. Its error says what to write instead.
func setScalar(into reflect.Value, text string) error {
	switch {
	case into.Kind() == reflect.Bool:
		if decodePlain(text, into) != nil || text == "" {
			return errors.New("want true or false")
		}
	case into.CanFloat():
		number, err := strconv.ParseFloat(text, 64)
		if err != nil || !decimal.MatchString(text) {
			return errors.New("want a number such as 2.5, with a point and no unit")
		}
		into.SetFloat(number)
	default:
		number, err := parseWhole(strings.ReplaceAll(text, "_", ""))
		if err != nil {
			return err
		}
		if decodePlain(strconv.FormatInt(number, 10), into) != nil {
			return errOutOfRange
		}
	}
	return nil
}

var errOutOfRange = errors.New("it is out of range")

func decodePlain(text string, into reflect.Value) error {
	return (&yaml.Node{Kind: yaml.ScalarNode, Value: text}).Decode(into.Addr().Interface())
}

func parseWhole(text string) (int64, error) {
	if grouped.MatchString(text) {
		return 0, fmt.Errorf("want a whole number with no separator, such as %s", nonDigit.ReplaceAllString(text, ""))
	}
	based, err := strconv.ParseInt(text, 0, 64)
	if digits := padded.FindStringSubmatch(text); digits != nil {
		return 0, fmt.Errorf("a leading zero makes that %d in YAML, so write %s or %d", based, digits[1], based)
	}
	if err == nil && prefixed.MatchString(text) {
		return based, nil
	}
	const mostExact = 1 << 53
	switch number, _ := strconv.ParseFloat(text, 64); {
	case !decimal.MatchString(text) || number != math.Trunc(number):
		return 0, errors.New("want a whole number, with no unit")
	case math.Abs(number) >= mostExact:
		return 0, errOutOfRange
	default:
		return int64(number), nil
	}
}
