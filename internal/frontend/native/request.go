package native

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/security/auth"
)

// requestBytes covers a submitted request without its key and value: the
// frontend.Request, its callback and the node's waiter, and later its reply.
const requestBytes = 320

var (
	shedRefusal = frontend.Result{
		Status: frontend.StatusRefused, Code: frontend.RefusalOverloaded, RetryAfter: flow.LatencyTarget, Reason: "the server has no capacity for the request",
	}
	readOnlyResult = frontend.Result{Status: frontend.StatusInvalid, Reason: ReasonReadOnly}
)

// handleRequest takes the request that was decoded at reads[readCount].
func (in *input) handleRequest() {
	request := &in.reads[in.readCount]
	in.wasFailover = request.IsFailover
	switch {
	case len(request.Key) > keyspace.MaxKeyBytes || len(request.Value) > keyspace.MaxValueBytes:
		err := cmp.Or(keyspace.CheckKeySize(len(request.Key)), keyspace.CheckValueSize(len(request.Value)))
		in.output.addReply(request.ID, &frontend.Result{Status: frontend.StatusInvalid, Reason: err.Error()}, in.now)
	case request.Operation != frontend.OperationRead && in.grant.GetAccess() < auth.AccessWrite:
		in.output.addReply(request.ID, &readOnlyResult, in.now)
	case in.shedding == shedAll || in.shedding == shedFailover && request.IsFailover:
		in.output.addReply(request.ID, &shedRefusal, in.now)
	case request.ReadsChildren && request.IsResidentOnly:
		in.output.addReply(request.ID, &frontend.Result{Status: frontend.StatusRefused, Code: frontend.RefusalNotResident}, in.now)
	case request.Operation != frontend.OperationRead || request.IsStrict || request.ReadsChildren:
		in.addSubmission(request)
	default:
		in.readCount++
		return
	}
	*request = Request{} // It may refer to a large frame.
}

// answerPrefix answers or submits a prefix of the reads, and removes it.
func (in *input) answerPrefix() {
	lookup := in.server.lookups.Get().(*lookup)
	defer in.server.lookups.Put(lookup)
	reads := in.reads[:in.readCount]
	for index := range reads {
		lookup.keys[index] = reads[index].Key
	}
	in.output.beginLookup()
	results := in.readLocal(lookup)
	lookup.duplicates.ReconcileHits(lookup.keys[:], results)
	for index := range results {
		if !isAcceptable(&results[index], &reads[index]) {
			results[index].Status = frontend.StatusPending
		}
		if reads[index].IsResidentOnly && results[index].Status == frontend.StatusPending {
			results[index] = frontend.Result{Status: frontend.StatusRefused, Code: frontend.RefusalNotResident}
		}
	}
	in.output.addHits(reads, results, in.page, in.now)
	for index := range results {
		if results[index].Status == frontend.StatusPending {
			in.addSubmission(&reads[index])
		}
	}
	lookup.releaseResults(len(results))
	in.readCount = copy(reads, reads[len(results):])
}

func (in *input) readLocal(lookup *lookup) []frontend.Result {
	keys, results := lookup.keys[:in.readCount], lookup.results[:in.readCount]
	if !in.output.hasEvidence {
		return results[:lookup.reader.ReadLocal(in.receivedAt, keys, results)]
	}
	if reader, hasEvidence := lookup.reader.(frontend.EvidenceReader); hasEvidence {
		return results[:reader.ReadLocalWithEvidence(in.receivedAt, keys, results)]
	}
	clear(results)
	return results
}

func isAcceptable(hit *frontend.Result, read *Request) bool {
	return hit.Evidence.MeetsFloor(read.Floor) && hit.Version >= read.MinVersion
}

// submission is a request that the node holds.
type submission struct {
	frontend.Request
	output *output
	id     uint64
	page   *page
	// listServer is nil unless the request has ReadsChildren.
	listServer *Server
	// memory has reservedBytes for the request.
	memory        *quota.Account
	reservedBytes int
	// missingBytes is the further memory that a dropped value needs, or 0 if none was dropped.
	missingBytes int
	startedAt    time.Time
	// storage holds a short key and value, which saves an allocation.
	storage [40]byte
}

// submissionPool holds the *submission of completed reads.
var submissionPool sync.Pool

func (s *submission) complete(result frontend.Result) {
	if s.listServer != nil && result.Status == frontend.StatusOK && result.Exists {
		go s.completeList(result)
	} else {
		s.deliverResult(&result, nil)
	}
}

func (s *submission) deliverResult(result *frontend.Result, children []keyDigest) {
	if s.output.addCompletion(s, result, children) && s.Operation == frontend.OperationRead {
		s.output, s.page, s.memory, s.Session, s.missingBytes, s.listServer = nil, nil, nil, nil, 0, nil
		submissionPool.Put(s)
	}
}

// addSubmission copies request for the next Submit, or refuses it.
func (in *input) addSubmission(request *Request) {
	keySize, memory := len(request.Key), &in.readMemory
	if request.Operation != frontend.OperationRead {
		memory = &in.writeMemory
	}
	reservedBytes := requestBytes + keySize + len(request.Value)
	if request.Condition != nil {
		reservedBytes += maxConditionBytes
	}
	if !memory.ReserveRequest(reservedBytes) {
		in.output.addReply(request.ID, &quota.Refusal, in.now)
		return
	}
	s, isPooled := submissionPool.Get().(*submission)
	if !isPooled {
		s = new(submission)
		s.Done = s.complete
	}
	s.output, s.id, s.page, s.memory, s.reservedBytes, s.startedAt = &in.output, request.ID, in.page, memory, reservedBytes, in.now
	data := append(append(slices.Grow(s.storage[:0], keySize+len(request.Value)), request.Key...), request.Value...)
	s.Request = frontend.Request{
		Operation: request.Operation, Key: data[:keySize:keySize], Value: data[keySize:], ReceivedAt: in.receivedAt,
		IsFailover: request.IsFailover, IsLowPriority: request.IsLowPriority, Floor: request.Floor, QueueStartedAt: in.pendingQueue.GetStart(),
		MinVersion: request.MinVersion, IsStrict: request.IsStrict, AllowsStale: request.AllowsStale, ReturnsState: request.ReturnsState, Done: s.Done,
		Condition: request.Condition,
	}
	if request.ReadsChildren {
		s.listServer = in.server
	}
	if request.Timeout > 0 {
		s.Deadline = in.receivedAt.Add(min(request.Timeout, maxTimeout))
	}
	if request.Deadline != 0 {
		s.Deadline = min(request.Deadline, cmp.Or(s.Deadline, request.Deadline))
	}
	if !in.output.hasEvidence || request.Operation != frontend.OperationRead {
		s.Session = in.session
	}
	if in.page != nil {
		in.page.submittedCount++
	}
	in.submissions = append(in.submissions, &s.Request)
}

func (in *input) submit() {
	if len(in.submissions) == 0 {
		return
	}
	in.output.beginSubmit(in.submissions)
	in.server.node.Submit(in.submissions...)
	clear(in.submissions)
	in.submissions = in.submissions[:0]
}
