package resp

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// command describes one command name.
type command struct {
	name string
	// minArguments and maxArguments exclude the name. A maximum of unlimited leaves the check to the handler.
	minArguments, maxArguments int

	// A data command has a format. Its keys are its first argument, or all of them if isMultiKey.
	format     resultFormat
	operation  frontend.Operation
	isMultiKey bool
	isStrict   bool
	// isList is true if the key names further keys to read.
	isList bool
	// parseCondition, unless nil, takes all arguments of a write.
	parseCondition func(arguments [][]byte) (*keyspace.Condition, error)

	// handle returns the reply of any other command. A reply that is longer than
	// inlineBufferBytes may be discarded and computed again.
	handle func(c *connection, arguments [][]byte) []byte
	// precedesAuthentication is true for the commands that need no credential.
	precedesAuthentication bool
}

const (
	unlimited           = keyspace.MaxKeysPerCommand
	maxCommandNameBytes = 16
)

// commands maps lower-case names. It is set in init because COMMAND refers to it.
var commands map[string]*command

func init() {
	commands = map[string]*command{
		"get":           {minArguments: 1, maxArguments: 1, format: formatValue},
		"mget":          {minArguments: 1, maxArguments: unlimited, format: formatValue, isMultiKey: true},
		"exists":        {minArguments: 1, maxArguments: unlimited, format: formatCount, isMultiKey: true},
		"strlen":        {minArguments: 1, maxArguments: 1, format: formatLength},
		"pttl":          {minArguments: 1, maxArguments: 1, format: formatTTL},
		"ttl":           {minArguments: 1, maxArguments: 1, format: formatTTL},
		"type":          {minArguments: 1, maxArguments: 1, format: formatType},
		"ls.get":        {minArguments: 1, maxArguments: unlimited, format: formatVersioned},
		"ls.mget":       {minArguments: 1, maxArguments: unlimited, format: formatVersioned, isMultiKey: true},
		"ls.mgetstrict": {minArguments: 1, maxArguments: unlimited, format: formatVersioned, isMultiKey: true, isStrict: true},
		"ls.list":       {minArguments: 1, maxArguments: unlimited, format: formatVersioned, isList: true},
		"set":           {minArguments: 2, maxArguments: unlimited, format: formatOK, operation: frontend.OperationSet, parseCondition: parseSetCondition},
		"setnx":         {minArguments: 2, maxArguments: 2, format: formatApplied, operation: frontend.OperationSet, parseCondition: parseSetNXCondition},
		"del":           {minArguments: 1, maxArguments: unlimited, format: formatCount, operation: frontend.OperationDelete, isMultiKey: true},
		"unlink":        {minArguments: 1, maxArguments: unlimited, format: formatCount, operation: frontend.OperationDelete, isMultiKey: true},
		"delifeq":       {minArguments: 2, maxArguments: 2, format: formatCount, operation: frontend.OperationDelete, parseCondition: parseDelIfEqCondition},
		"delex":         {minArguments: 1, maxArguments: 3, format: formatCount, operation: frontend.OperationDelete, parseCondition: parseDelExCondition},
		"ls.set":        {minArguments: 2, maxArguments: unlimited, format: formatVersion, operation: frontend.OperationSet, parseCondition: parseSetCondition},
		"ls.del":        {minArguments: 1, maxArguments: 1, format: formatVersion, operation: frontend.OperationDelete},

		"multi":     {handle: (*connection).handleMulti},
		"exec":      {handle: (*connection).handleExec},
		"discard":   {handle: (*connection).handleDiscard},
		"ping":      {maxArguments: 1, handle: (*connection).handlePing},
		"echo":      {minArguments: 1, maxArguments: 1, handle: (*connection).handlePing},
		"quit":      {handle: (*connection).handleQuit, precedesAuthentication: true},
		"hello":     {maxArguments: unlimited, handle: (*connection).handleHello, precedesAuthentication: true},
		"auth":      {minArguments: 1, maxArguments: 2, handle: (*connection).handleAuth, precedesAuthentication: true},
		"select":    {minArguments: 1, maxArguments: 1, handle: (*connection).handleSelect},
		"readonly":  {handle: (*connection).handleReadMode},
		"readwrite": {handle: (*connection).handleReadMode},
		"client":    {minArguments: 1, maxArguments: unlimited, handle: (*connection).handleClient},
		"info":      {maxArguments: unlimited, handle: (*connection).handleInfo},
		"dbsize":    {handle: (*connection).handleDBSize},
		"slowlog":   {minArguments: 1, maxArguments: 2, handle: (*connection).handleSlowLog},
		"config":    {minArguments: 1, maxArguments: unlimited, handle: (*connection).handleConfig},
		"command":   {maxArguments: unlimited, handle: (*connection).handleCommand},
		"cluster":   {minArguments: 1, maxArguments: unlimited, handle: (*connection).handleCluster},
		"ls.native": {minArguments: 1, maxArguments: 1, handle: (*connection).handleNative},
	}
	for name, definition := range commands {
		definition.name = name
	}
}

// findCommand returns the command with this case-insensitive name, or nil.
func findCommand(name []byte) *command {
	var lowerCase [maxCommandNameBytes]byte
	if len(name) > len(lowerCase) {
		return nil
	}
	for index, octet := range name {
		if octet-'A' <= 'Z'-'A' {
			octet += 'a' - 'A'
		}
		lowerCase[index] = octet
	}
	return commands[string(lowerCase[:len(name)])]
}

func (d *command) isRead() bool { return d.format != 0 && d.operation == frontend.OperationRead }

func (d *command) isWrite() bool { return d.operation != frontend.OperationRead }

// hasArrayReply reports whether the reply has one element per key.
func (d *command) hasArrayReply() bool { return d.isMultiKey && d.format != formatCount }

// hasErrorPerKey reports whether a failed key is an element of the reply, instead of replacing it.
func (d *command) hasErrorPerKey() bool { return d.isMultiKey && d.format == formatVersioned }

func (d *command) getKeys(arguments [][]byte) [][]byte {
	if d.isMultiKey {
		return arguments
	}
	return arguments[:1]
}

// validateFrame checks a command against its definition, which may be nil, and the
// request limits. It checks an incomplete command as far as it is known.
func validateFrame(definition *command, f *frame, arguments [][]byte) error {
	nameBytes := len(f.name)
	if f.name == nil {
		nameBytes = f.pendingBytes
	}
	switch {
	case f.argumentCount > keyspace.MaxKeysPerCommand:
		return keyspace.CheckKeyCount(f.argumentCount)
	case nameBytes > keyspace.MaxKeyBytes:
		return fmt.Errorf("unknown command with a name of %d bytes", nameBytes)
	case f.name == nil:
		return nil
	case definition == nil:
		return explainUnknownCommand(f.name)
	case f.argumentCount < definition.minArguments || f.argumentCount > definition.maxArguments:
		return newArityError(definition.name)
	}
	for index, argument := range arguments {
		if len(argument) > keyspace.MaxKeyBytes {
			if err := definition.checkArgumentSize(index, len(argument)); err != nil {
				return err
			}
		}
	}
	if f.isComplete {
		return nil
	}
	if err := definition.checkArgumentSize(len(arguments), f.pendingBytes); err != nil || f.requiredBytes <= maxCommandBytes {
		return err
	}
	return &keyspace.LimitError{Quantity: "command size in bytes", Size: f.requiredBytes, Limit: maxCommandBytes}
}

func (d *command) checkArgumentSize(index, size int) error {
	if d.isMultiKey || d.format != 0 && index == 0 {
		return keyspace.CheckKeySize(size)
	}
	return keyspace.CheckValueSize(size)
}

func newArityError(name string) error {
	return fmt.Errorf("wrong number of arguments for '%s' command", name)
}

// readOptions are the options of LS.GET, and the condition of a write.
type readOptions struct {
	minVersion keyspace.Version
	isStrict   bool
	condition  *keyspace.Condition
}

// parseOptions parses what follows the key and value of a data command.
func (d *command) parseOptions(arguments [][]byte) (readOptions, error) {
	switch {
	case d.isStrict:
		return readOptions{isStrict: true}, nil
	case d.hasErrorPerKey():
		return readOptions{}, rejectTrailingOption(arguments)
	case d.parseCondition != nil:
		condition, err := d.parseCondition(arguments)
		return readOptions{condition: condition}, err
	case d.format == 0 || d.isMultiKey || len(arguments) == d.minArguments:
		return readOptions{}, nil
	}
	return parseReadOptions(d.name, arguments[1:])
}

// rejectTrailingOption keeps LS.MGET from reading an option of LS.GET as a key.
func rejectTrailingOption(arguments [][]byte) error {
	last := len(arguments) - 1
	if isKeyword(arguments[last], "STRICT") || last > 0 && isKeyword(arguments[last-1], "MINVERSION") {
		return errors.New("LS.MGET takes no options; send LS.MGETSTRICT key... for a strict read, or LS.GET key MINVERSION n for each key")
	}
	return nil
}

func parseReadOptions(name string, arguments [][]byte) (options readOptions, err error) {
	hasMinVersion := false
	for ; len(arguments) > 0; arguments = arguments[1:] {
		switch {
		case isKeyword(arguments[0], "STRICT") && !options.isStrict:
			options.isStrict = true
		case isKeyword(arguments[0], "MINVERSION") && !hasMinVersion && len(arguments) > 1:
			arguments = arguments[1:]
			version, err := strconv.ParseUint(string(arguments[0]), 10, 64)
			if err != nil {
				return options, fmt.Errorf("MINVERSION is %s, expected an unsigned 64-bit integer", quoteText(arguments[0]))
			}
			options.minVersion, hasMinVersion = keyspace.Version(version), true
		default:
			return options, fmt.Errorf("syntax error at %s, expected %s key [MINVERSION n] [STRICT]", quoteText(arguments[0]), strings.ToUpper(name))
		}
	}
	return options, nil
}

func (c *connection) handleCommand(arguments [][]byte) []byte {
	names := slices.Sorted(maps.Keys(commands))
	switch {
	case len(arguments) == 0, len(arguments) == 1 && isKeyword(arguments[0], "INFO"):
		output := appendArrayHeader(nil, len(names))
		for _, name := range names {
			output = commands[name].appendDescription(output)
		}
		return output
	case isKeyword(arguments[0], "INFO"):
		output := appendArrayHeader(nil, len(arguments)-1)
		for _, name := range arguments[1:] {
			if definition := findCommand(name); definition != nil {
				output = definition.appendDescription(output)
			} else {
				output = c.protocol.appendNull(output)
			}
		}
		return output
	case len(arguments) == 1 && isKeyword(arguments[0], "COUNT"):
		return appendInteger(nil, len(names))
	case len(arguments) == 1 && isKeyword(arguments[0], "LIST"):
		return appendBulks(appendArrayHeader(nil, len(names)), names...)
	}
	return explainSubcommand("COMMAND", arguments[0], "COUNT, LIST or INFO [name...]")
}

// appendDescription appends the command's element of the COMMAND reply, by which cluster clients find its keys.
func (d *command) appendDescription(output []byte) []byte {
	arity := d.minArguments + 1
	if d.maxArguments > d.minArguments {
		arity = -arity
	}
	flags, firstKey, lastKey := "*0\r\n", 0, 0
	if d.format != 0 {
		flags, firstKey, lastKey = "*1\r\n+write\r\n", 1, 1
	}
	if d.isRead() {
		flags = "*1\r\n+readonly\r\n"
	}
	if d.isMultiKey {
		lastKey = -1
	}
	output = append(appendInteger(appendBulk(appendArrayHeader(output, 10), d.name), arity), flags...)
	output = appendInteger(appendInteger(appendInteger(output, firstKey), lastKey), firstKey)
	return append(output, "*0\r\n*0\r\n*0\r\n*0\r\n"...)
}
