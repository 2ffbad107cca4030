package mapping

import (
	"strconv"
	"strings"
)

// treeNode is a node of a pg_node_tree, or a list in one, or a single word.
type treeNode struct {
	// name is the node's type or the word, and empty for a list.
	name string
	// fields holds the items after each label, such as ":arg". Those of a list have no label.
	fields map[string][]*treeNode
}

var treeSpacer = strings.NewReplacer("{", " { ", "}", " } ", "(", " ( ", ")", " ) ")

// parseNodeTree takes a tree without escapes. Only nodes that no Predicate supports have any.
func parseNodeTree(text string) *treeNode {
	words := strings.Fields(treeSpacer.Replace(text))
	takeWord := func() (word string) {
		if len(words) > 0 {
			word, words = words[0], words[1:]
		}
		return word
	}
	var parseNode func(first string) *treeNode
	parseNode = func(first string) *treeNode {
		if first != "{" && first != "(" {
			return &treeNode{name: first}
		}
		node, label := &treeNode{fields: map[string][]*treeNode{}}, ""
		if first == "{" {
			node.name = takeWord()
		}
		for word := takeWord(); word != "}" && word != ")" && word != ""; word = takeWord() {
			if word[0] == ':' {
				label = word
			} else {
				node.fields[label] = append(node.fields[label], parseNode(word))
			}
		}
		return node
	}
	return parseNode(takeWord())
}

// getChild returns an empty node if n has no such field.
func (n *treeNode) getChild(label string) *treeNode {
	if len(n.fields[label]) == 0 {
		return new(treeNode)
	}
	return n.fields[label][0]
}

func (n *treeNode) getWord(label string) string { return n.getChild(label).name }

func (n *treeNode) getList(label string) []*treeNode { return n.getChild(label).fields[""] }

// getDatum returns the bytes of a CONST, whose field has the form "4 [ 1 0 0 0 ]". It returns nil for NULL.
func (n *treeNode) getDatum() (datum []byte) {
	for index, item := range n.fields[":constvalue"] {
		if value, err := strconv.Atoi(item.name); err == nil && index > 0 {
			datum = append(datum, byte(value))
		}
	}
	return datum
}

// skipCasts returns the operand of the casts that change no byte of a value.
func (n *treeNode) skipCasts() *treeNode {
	for n.name == "RELABELTYPE" || n.name == "ARRAYCOERCEEXPR" {
		n = n.getChild(":arg")
	}
	return n
}
