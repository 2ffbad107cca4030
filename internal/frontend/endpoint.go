package frontend

// Endpoint is a process to which cluster clients may send any key.
type Endpoint struct {
	Name, RESPAddr string
	// Weight is its relative share of the slots. With 0 it is listed and gets none.
	Weight int
}
