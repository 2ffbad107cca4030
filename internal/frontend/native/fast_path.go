package native

import (
	"encoding/binary"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// This file codes the two frames that every read needs, without the generic
// codec. Request.Code and Reply.Code define the format, and handle all other
// frames. FuzzFastPaths checks that both agree.

// AppendRead appends the frame of a read request.
func AppendRead(destination []byte, id uint64, key []byte, options *ReadOptions) []byte {
	start := len(destination)
	destination = binary.AppendUvarint(append(destination, 0, 0, 0, 0, byte(TypeRequest)), id)
	destination = binary.AppendUvarint(append(destination, byte(frontend.OperationRead)), uint64(len(key)))
	destination = binary.AppendUvarint(append(destination, key...), uint64(options.MinVersion))
	return finishFrame(append(destination, encodeBool(options.IsStrict), encodeBool(options.AllowsStale)), start)
}

// decodeRequest is wire.Decode for a Request.
func decodeRequest(body []byte, request *Request) error {
	const optionBytes = 3
	id, idSize := binary.Uvarint(body)
	if idSize > 0 && len(body) >= idSize+2+optionBytes {
		operation, keySize, rest := frontend.Operation(body[idSize]), int(body[idSize+1]), body[idSize+2:]
		if operation == frontend.OperationRead && keySize < 0x80 && len(rest) == keySize+optionBytes {
			if options := rest[keySize:]; options[0]|options[1] == 0 && options[2] <= 1 {
				*request = Request{ID: id, Key: rest[:keySize:keySize], ReadOptions: ReadOptions{AllowsStale: options[2] == 1}}
				return nil
			}
		}
	}
	*request = Request{}
	return wire.Decode(body, request)
}

// appendReply appends the frame of a reply.
func appendReply(destination []byte, id uint64, result *frontend.Result) []byte {
	if result.Status != frontend.StatusOK {
		return AppendFrame(destination, TypeReply, &Reply{ID: id, Result: *result})
	}
	start := len(destination)
	destination = binary.AppendUvarint(append(destination, 0, 0, 0, 0, byte(TypeReply)), id)
	destination = append(destination, byte(frontend.StatusOK), byte(result.Source), encodeBool(result.Exists), encodeBool(result.IsStale))
	destination = binary.AppendUvarint(binary.AppendUvarint(destination, uint64(result.Version)), uint64(len(result.Value)))
	return finishFrame(append(destination, result.Value...), start)
}

// DecodeReply is wire.Decode for a zero Reply.
func DecodeReply(body []byte, reply *Reply) error {
	const flagBytes = 4
	id, idSize := binary.Uvarint(body)
	if idSize <= 0 || len(body) < idSize+flagBytes {
		return wire.Decode(body, reply)
	}
	flags, rest := body[idSize:idSize+flagBytes], body[idSize+flagBytes:]
	version, versionSize := binary.Uvarint(rest)
	if frontend.Status(flags[0]) != frontend.StatusOK || frontend.Source(flags[1]) > frontend.SourceOrigin || flags[2]|flags[3] > 1 || versionSize <= 0 {
		return wire.Decode(body, reply)
	}
	valueSize, lengthSize := binary.Uvarint(rest[versionSize:])
	if lengthSize <= 0 || valueSize != uint64(len(rest)-versionSize-lengthSize) {
		return wire.Decode(body, reply)
	}
	reply.ID, reply.Status, reply.Source, reply.Exists, reply.IsStale = id, frontend.StatusOK, frontend.Source(flags[1]), flags[2] == 1, flags[3] == 1
	reply.Version, reply.Value = keyspace.Version(version), rest[versionSize+lengthSize:len(rest):len(rest)]
	return nil
}

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}
