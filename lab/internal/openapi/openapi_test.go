// These tests hold deploy/openapi.json against the code. If one fails, run "make proto", and then look at proto/openapi.jq.
package openapi_test

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	gogoproto "github.com/cosmos/gogoproto/proto"
	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/operator/courier"
	_ "example.org/changeover/x/changeover/wiring" // with the next, registers every service
	_ "example.org/changeover/x/changeover/wiring/withprovider"
)

const root = "../../../"

type schema struct {
	Ref        string `json:"$ref"`
	Type       any
	Enum       []string
	AnyOf      []schema
	Items      *schema
	Properties map[string]schema
}

type document struct {
	Paths map[string]struct {
		Get struct {
			Parameters []struct{ Name string }
			Responses  map[string]struct {
				Content map[string]struct{ Schema schema }
			}
		}
	}
	Components struct{ Schemas map[string]schema }
}

func read(t *testing.T) (d document) {
	text, err := os.ReadFile(root + "deploy/openapi.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &d))
	return d
}

// resolve follows a reference, and drops the alternative of null.
func (d document) resolve(s schema) schema {
	if len(s.AnyOf) > 0 {
		s = s.AnyOf[0]
	}
	if s.Ref != "" {
		s = d.Components.Schemas[filepath.Base(s.Ref)]
	}
	if types, several := s.Type.([]any); several {
		s.Type = types[0]
	}
	return s
}

func restRoutes() map[string]protoreflect.MethodDescriptor {
	routes := map[string]protoreflect.MethodDescriptor{}
	ours := regexp.MustCompile(`^/(changeover|interchain_security/ccv/consumer)/`)
	for file := range gogoproto.HybridResolver.RangeFiles {
		for i := range file.Services().Len() {
			methods := file.Services().Get(i).Methods()
			for j := range methods.Len() {
				rule, _ := proto.GetExtension(methods.Get(j).Options(), annotations.E_Http).(*annotations.HttpRule)
				if ours.MatchString(rule.GetGet()) {
					routes[rule.GetGet()] = methods.Get(j)
				}
			}
		}
	}
	return routes
}

func TestItHasEveryRouteAndNoOther(t *testing.T) {
	routes := append(slices.Collect(maps.Keys(restRoutes())), "/"+nodestatus.Route)
	for _, folder := range []string{"operator/courier", "operator/dashboard/web"} {
		files, err := filepath.Glob(root + folder + "/*.go")
		require.NoError(t, err)
		for _, file := range slices.DeleteFunc(files, func(file string) bool { return strings.HasSuffix(file, "_test.go") }) {
			source, err := os.ReadFile(file) // a ServeMux cannot list its patterns
			require.NoError(t, err)
			for _, match := range regexp.MustCompile(`Handle(?:Func)?\("(?:\w+ )?([^"]+)"`).FindAllSubmatch(source, -1) {
				routes = append(routes, strings.TrimSuffix(string(match[1]), "{$}"))
			}
		}
	}
	slices.Sort(routes)
	require.Equal(t, slices.Compact(routes), slices.Sorted(maps.Keys(read(t).Paths)))
}

func TestTheModulesRoutesAreAsTheirMessages(t *testing.T) {
	d := read(t)
	for route, method := range restRoutes() {
		operation := d.Paths[route].Get
		var parameters []string
		for _, parameter := range operation.Parameters {
			field, _, _ := strings.Cut(parameter.Name, ".")
			parameters = append(parameters, field)
		}
		require.ElementsMatch(t, fieldsOf(method.Input()), slices.Compact(parameters), route)
		d.requireMessage(t, method.Output().FullName(), operation.Responses["200"].Content["application/json"].Schema)
	}
}

func fieldsOf(message protoreflect.MessageDescriptor) (names []string) {
	for i := range message.Fields().Len() {
		names = append(names, string(message.Fields().Get(i).Name()))
	}
	return names
}

// find goes by name, since a field's own descriptor of a type from another file may be an empty placeholder.
func find[D protoreflect.Descriptor](t *testing.T, name protoreflect.FullName) D {
	found, err := gogoproto.HybridResolver.FindDescriptorByName(name)
	require.NoError(t, err, name)
	return found.(D)
}

func (d document) requireMessage(t *testing.T, name protoreflect.FullName, s schema) {
	switch s = d.resolve(s); name {
	case "google.protobuf.Timestamp", "google.protobuf.Duration":
		require.Equal(t, "string", s.Type)
		return
	case "google.protobuf.Any":
		require.Contains(t, s.Properties, "@type")
		return
	}
	message := find[protoreflect.MessageDescriptor](t, name)
	require.ElementsMatch(t, fieldsOf(message), slices.Collect(maps.Keys(s.Properties)), name)
	for name, property := range s.Properties {
		field := message.Fields().ByName(protoreflect.Name(name))
		require.Equal(t, field.IsList(), property.Items != nil, field.FullName())
		if field.IsList() {
			property = *property.Items
		}
		switch property = d.resolve(property); field.Kind() {
		case protoreflect.MessageKind:
			d.requireMessage(t, field.Message().FullName(), property)
		case protoreflect.EnumKind:
			values := find[protoreflect.EnumDescriptor](t, field.Enum().FullName()).Values()
			require.Len(t, property.Enum, values.Len(), field.FullName())
			for i, value := range property.Enum {
				require.EqualValues(t, values.Get(i).Name(), value)
			}
		case protoreflect.BoolKind:
			require.Equal(t, "boolean", property.Type, field.FullName())
		case protoreflect.Int32Kind, protoreflect.Uint32Kind:
			require.Equal(t, "integer", property.Type, field.FullName())
		default:
			require.Equal(t, "string", property.Type, field.FullName())
		}
	}
}

func TestTheStatusesAreAsTheyAreEncoded(t *testing.T) {
	schemas := read(t).Components.Schemas
	requireEncoding(t, schemas["NodeStatus"], &nodestatus.Status{}, cmtjson.Marshal)
	requireEncoding(t, schemas["CourierStatus"], &courier.Status{}, json.Marshal)
}

func requireEncoding(t *testing.T, s schema, status any, encode func(any) ([]byte, error)) {
	fill(reflect.ValueOf(status).Elem())
	text, err := encode(status)
	require.NoError(t, err)
	var decoded any
	require.NoError(t, json.Unmarshal(text, &decoded))
	require.Equal(t, schemaOf(decoded), s)
}

// fill leaves no field empty, so that none is omitted.
func fill(v reflect.Value) {
	switch {
	case v.Type() == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(time.Unix(1, 0)))
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i))
		}
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	default:
		v.Set(reflect.ValueOf('a').Convert(v.Type()))
	}
}

func schemaOf(decoded any) schema {
	switch value := decoded.(type) {
	case map[string]any:
		s := schema{Type: "object", Properties: map[string]schema{}}
		for name, field := range value {
			s.Properties[name] = schemaOf(field)
		}
		return s
	case bool:
		return schema{Type: "boolean"}
	case float64:
		return schema{Type: "integer"}
	}
	return schema{Type: "string"}
}
