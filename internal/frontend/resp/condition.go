package resp

import (
	"fmt"

	"example.com/lodestar/internal/keyspace"
)

var (
	absentCondition  = &keyspace.Condition{Kind: keyspace.ConditionAbsent}
	presentCondition = &keyspace.Condition{Kind: keyspace.ConditionPresent}
)

func parseSetNXCondition([][]byte) (*keyspace.Condition, error) { return absentCondition, nil }

func parseDelIfEqCondition(arguments [][]byte) (*keyspace.Condition, error) {
	return keyspace.NewEqualCondition(arguments[1]), nil
}

func parseDelExCondition(arguments [][]byte) (condition *keyspace.Condition, err error) {
	if len(arguments) == 3 && isKeyword(arguments[1], "IFEQ") {
		condition = keyspace.NewEqualCondition(arguments[2])
	} else if len(arguments) > 1 {
		err = fmt.Errorf("syntax error at %s, expected DELEX key [IFEQ expected]", quoteText(arguments[1]))
	}
	return condition, err
}

func parseSetCondition(arguments [][]byte) (condition *keyspace.Condition, _ error) {
	for arguments = arguments[2:]; len(arguments) > 0; arguments = arguments[1:] {
		isFirst, option := condition == nil, arguments[0]
		switch {
		case isKeyword(option, "NX"):
			condition = absentCondition
		case isKeyword(option, "XX"):
			condition = presentCondition
		case !isKeyword(option, "IFEQ"):
			return nil, explainSetOption(option)
		case len(arguments) > 1:
			arguments = arguments[1:]
			condition = keyspace.NewEqualCondition(arguments[0])
		default:
			isFirst = false
		}
		if !isFirst {
			return nil, fmt.Errorf("syntax error at %s, expected SET key value [NX | XX | IFEQ expected]", quoteText(option))
		}
	}
	return condition, nil
}
