package frontend

// Endpoint is a process to which cluster clients may send any key.
type Endpoint struct {
	Name, RESPAddr string
	// Weight is proportional to the number of clients that it should get. With 0 it is listed and gets none.
	Weight int
}
