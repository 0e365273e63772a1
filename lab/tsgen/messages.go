package main

import (
	"fmt"
	"go/ast"
	"go/types"
	"log"
	"strings"
)

// A message's code method lists its fields as calls, such as millis(c, &m.Stamp). Each call is to a primitive, which
// web/player/coder.ts has too, or to another function of the same form. Any other statement stops the generator.

var primitives = map[string]bool{"upTo": true, "count": true, "millis": true, "flag": true, "blob": true, "text": true, "list": true, "trimmed": true, "trailing": true, "seal": true}

// field is a value's place in a message, as a chain of names, and its codec.
type field struct {
	place []string
	codec string
}

func (s *source) printMessage(name string) {
	kind := s.function(name, "kind").Body.List[0].(*ast.ReturnStmt).Results[0]
	fmt.Printf("\nexport const %s = c.message(%q, %s, %s);\n", name, strings.ToLower(name), s.constant(kind), s.codec(s.function(name, "code").Body))
	fmt.Printf("export type %s = c.Value<typeof %[1]s>;\n", name)
}

// function finds a method, or with no receiver a function.
func (s *source) function(receiver, name string) *ast.FuncDecl {
	for _, file := range s.files {
		for _, decl := range file.Decls {
			f, ok := decl.(*ast.FuncDecl)
			if ok && f.Name.Name == name && (f.Recv == nil && receiver == "" || f.Recv != nil && types.ExprString(f.Recv.List[0].Type) == "*"+receiver) {
				return f
			}
		}
	}
	log.Fatalf("there is no function %s.%s", receiver, name)
	return nil
}

func (s *source) constant(e ast.Expr) string { return literal(s.info.Types[e].Value) }

// codec translates a function that codes one value.
func (s *source) codec(body *ast.BlockStmt) string {
	var fields []field
	for _, statement := range body.List {
		fields = append(fields, s.field(statement))
	}
	return nest(fields)
}

func (s *source) field(statement ast.Stmt) field {
	switch statement := statement.(type) {
	case *ast.ExprStmt:
		return s.call(statement.X.(*ast.CallExpr))
	case *ast.IfStmt: // if c.reading { m.Video = c.b }
		if assign, ok := statement.Body.List[0].(*ast.AssignStmt); ok && types.ExprString(assign.Rhs[0]) == "c.b" {
			return field{place(assign.Lhs[0]), "c.rest"}
		}
	}
	log.Fatalf("cannot translate a %T", statement)
	return field{}
}

func (s *source) call(call *ast.CallExpr) field {
	if method, ok := call.Fun.(*ast.SelectorExpr); ok {
		receiver := s.info.TypeOf(method.X).(*types.Named).Obj().Name()
		return field{place(method.X), s.codec(s.function(receiver, method.Sel.Name).Body)}
	}
	var arguments []string
	for _, argument := range call.Args[2:] {
		if s.info.Types[argument].Value != nil {
			arguments = append(arguments, s.constant(argument))
		} else if item, ok := argument.(*ast.FuncLit); ok {
			arguments = append(arguments, s.codec(item.Body))
		} else {
			arguments = append(arguments, s.named(types.ExprString(argument), nil))
		}
	}
	return field{place(call.Args[1]), s.named(types.ExprString(call.Fun), arguments)}
}

func (s *source) named(name string, arguments []string) string {
	switch {
	case !primitives[name]:
		return s.codec(s.function("", name).Body)
	case arguments == nil:
		return "c." + name
	}
	return "c." + name + "(" + strings.Join(arguments, ", ") + ")"
}

// place turns &m.Feed.EndAt into feed, endAt.
func place(e ast.Expr) []string {
	switch e := e.(type) {
	case *ast.UnaryExpr:
		return place(e.X)
	case *ast.SliceExpr:
		return place(e.X)
	case *ast.CallExpr: // a conversion
		return place(e.Args[0])
	case *ast.SelectorExpr:
		return append(place(e.X), strings.ToLower(e.Sel.Name[:1])+e.Sel.Name[1:])
	}
	return nil
}

// nest makes a record of fields, and an inner one of each run of them whose places start alike.
func nest(fields []field) string {
	if len(fields[0].place) == 0 {
		return fields[0].codec
	}
	var members []string
	for len(fields) > 0 {
		name, inner := fields[0].place[0], []field{}
		for ; len(fields) > 0 && fields[0].place[0] == name; fields = fields[1:] {
			inner = append(inner, field{fields[0].place[1:], fields[0].codec})
		}
		members = append(members, name+": "+nest(inner))
	}
	return "c.record({ " + strings.Join(members, ", ") + " })"
}
