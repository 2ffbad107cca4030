# A refusal replaced the whole EXEC reply

An independent model tester of a shop saw phpredis return other products' prices. One refused read had replaced the whole `EXEC` reply, and the library
lost its position in the replies. The reply now keeps the form that stock clients parse. The transaction tests of `internal/frontend/resp` expect it. No cost was measured.
