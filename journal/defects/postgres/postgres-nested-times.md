# Times inside containers were stored hours off

- **Found by** an independent model tester of the earlier fixes.
- **Symptom.** With `rfc3339`, a `tstzrange` or array without offsets was read in the session's zone, and a composite dropped an offset. Writing back a composite of `xml` and a time lost a newline.
- **Cause.** Only a bare timestamp was converted, and the writer's session had stopped using UTC.
- **Fix.** The writer parses arrays, ranges, multiranges and composites, and converts each time. The comparison that keeps an unchanged value prints it with the output settings.
- **Test.** TestJSONFieldIsStoredExactlyOrRejected, TestWritingBackKeepsXMLBesideATime.
- **Cost.** A time in a container must be in ISO 8601, like any other.
