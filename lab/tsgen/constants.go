package main

import (
	"fmt"
	"go/ast"
	"go/constant"
	"go/token"
	"go/types"
	"regexp"
	"strings"
)

// printConstants prints those that the TypeScript imports. A block that counts with iota becomes an enum.
func (s *source) printConstants(named map[string]bool) {
	for _, file := range s.files {
		for _, decl := range file.Decls {
			block, ok := decl.(*ast.GenDecl)
			if !ok || block.Tok != token.CONST {
				continue
			}
			var constants []*types.Const
			for _, spec := range block.Specs {
				for _, name := range spec.(*ast.ValueSpec).Names {
					constants = append(constants, s.info.Defs[name].(*types.Const))
				}
			}
			if first := block.Specs[0].(*ast.ValueSpec); strings.HasPrefix(types.ExprString(first.Values[0]), "iota") && first.Type != nil {
				printEnum(capital(types.ExprString(first.Type)), constants, named)
				continue
			}
			for _, c := range constants {
				if name := shouted(c.Name()); named[name] {
					fmt.Printf("export const %s = %s;\n", name, literal(c.Val()))
					delete(named, name) // of two packages' constants with one name, the first's is meant
				}
			}
		}
	}
}

func printEnum(name string, constants []*types.Const, named map[string]bool) {
	if !named[name] {
		return
	}
	var members []string
	for _, c := range constants {
		members = append(members, capital(c.Name())+" = "+literal(c.Val()))
	}
	fmt.Printf("export enum %s { %s }\n", name, strings.Join(members, ", "))
}

func literal(value constant.Value) string {
	if value.Kind() == constant.Float {
		number, _ := constant.Float64Val(value)
		return fmt.Sprint(number)
	}
	return value.ExactString()
}

func capital(name string) string { return strings.ToUpper(name[:1]) + name[1:] }

// shouted turns PathURL into PATH_URL.
func shouted(name string) string {
	return strings.ToUpper(regexp.MustCompile(`([a-z])([A-Z])`).ReplaceAllString(name, "${1}_$2"))
}
