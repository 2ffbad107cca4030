package mapping

import (
	"encoding/json"
	"errors"
	"fmt"
)

// planNode is a node of EXPLAIN (FORMAT JSON).
type planNode struct {
	Type         string `json:"Node Type"`
	Relationship string `json:"Parent Relationship"`
	Plans        []planNode
}

// ErrUnboundedPlan means that a query would read all rows of a table or a partition.
var ErrUnboundedPlan = errors.New("the plan of a page sorts the table, expected a scan of the key's index")

// buildPartitionsRecord returns the name of a session's setting, and an expression for its value that identifies the table's partitions.
func (f *Family) buildPartitionsRecord() (name, value string) {
	return fmt.Sprintf("'lodestar.partitions_%d'", f.Table.ID), "ARRAY(SELECT relid::oid FROM pg_partition_tree(" + quoteLiteral(f.TableName) + "))::text"
}

// BuildPartitionsRecording returns the statement that precedes BuildPagePlan. A page on the same connection fails if the table has other partitions by then.
func (f *Family) BuildPartitionsRecording() string {
	name, value := f.buildPartitionsRecord()
	return "SELECT set_config(" + name + ", " + value + ", false) IS NULL"
}

func (f *Family) buildSamePartitionsCondition() string {
	name, value := f.buildPartitionsRecord()
	return "(current_setting(" + name + ", true) = " + value + ") IS NOT FALSE"
}

// BuildPagePlan returns the query whose one value CountPageOverhead takes. The plan depends on no row count.
func (f *Family) BuildPagePlan(lastKey []string) Statement {
	s := f.buildPageRows(lastKey, 1)
	s.Text = "EXPLAIN (COSTS false, FORMAT JSON) " + s.Text
	return s
}

// CountPageOverhead returns the most rows that a page reads beyond those that it returns.
func CountPageOverhead(explanation []byte) (int, error) {
	var plans [1]struct{ Plan planNode }
	if err := json.Unmarshal(explanation, &plans); err != nil {
		return 0, fmt.Errorf("parse the plan of a page: %w", err)
	}
	return plans[0].Plan.countOverhead()
}

// countOverhead relies on this: a merge holds one row of each input but that of its last result, and other nodes hold none.
func (n *planNode) countOverhead() (rowCount int, _ error) {
	if n.Type == "Sort" || n.Type == "Incremental Sort" {
		return 0, ErrUnboundedPlan
	}
	inputCount := 0
	for _, child := range n.Plans {
		if child.Relationship == "InitPlan" {
			continue
		}
		childRowCount, err := child.countOverhead()
		if err != nil {
			return 0, err
		}
		if n.Type == "Append" { // It reads each input to its end before the next.
			rowCount = max(rowCount, childRowCount)
		} else {
			rowCount += childRowCount
		}
		inputCount++
	}
	if n.Type == "Merge Append" {
		rowCount += max(inputCount-1, 0)
	}
	return rowCount, nil
}
