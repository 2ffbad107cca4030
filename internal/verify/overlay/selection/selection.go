// Package selection tells a build from overlay.CombineVariants which variant to run. No other build imports it.
package selection

import "os"

// Variable names the environment variable that selects a variant. Without it, the unedited code runs.
const Variable = "LODESTAR_TEST_VARIANT"

// Name is the name of the selected variant.
var Name = os.Getenv(Variable)
