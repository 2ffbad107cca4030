# A read-only server was taken for a rejected login

- **Found by** a model reviewer who read pgconn's source.
- **Symptom.** With `sslmode=prefer` and only `hostssl` lines, the origin kept its session with a read-only server, and logged that logins were rejected.
- **Cause.** pgconn tries the address again without TLS after a failed validation, and joins the errors. The second had SQLSTATE 28000.
- **Fix.** The errors of the validation, also those of `target_session_attrs`, have a type that shows a successful login, and take precedence.
- **Test.** `TestReadOnlyServerIsNoRejectedLogin`, on the joined errors.
