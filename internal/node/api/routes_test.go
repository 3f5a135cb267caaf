package api

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node/admission"
)

func TestEveryMethodHasARouteWithASuitableClass(t *testing.T) {
	routes := new(Service).ListRoutes()
	methods := puckettv1.File_puckett_v1_store_proto.Services().ByName("StoreService").Methods()
	for index := range methods.Len() {
		method := methods.Get(index)
		procedure := fmt.Sprintf("/%s/%s", puckettv1connect.StoreServiceName, method.Name())
		routeIndex := slices.IndexFunc(routes, func(route Route) bool { return route.Procedure == procedure })
		if routeIndex < 0 {
			t.Errorf("%s has no route", procedure)
		} else if route := routes[routeIndex]; route.Role == wire.RoleNone || !slices.Contains(listSuitableClasses(method), route.Class) {
			t.Errorf("%s has the role %d and the class %d, expected a token and one of the classes %v", procedure, route.Role, route.Class, listSuitableClasses(method))
		}
	}
}

func listSuitableClasses(method protoreflect.MethodDescriptor) []admission.Class {
	switch {
	case method.IsStreamingClient():
		return []admission.Class{admission.ClassStream}
	case method.IsStreamingServer():
		return []admission.Class{admission.ClassOther, admission.ClassWatch}
	default:
		return []admission.Class{admission.ClassCall, admission.ClassOutcome, admission.ClassHandshake, admission.ClassCommitBatch, admission.ClassBoundsBatch}
	}
}

// The tests of package admission show that these classes pass a full queue of commits.
func TestOutcomeQueriesAndListNodesHaveTheirOwnClasses(t *testing.T) {
	classes := map[string]admission.Class{}
	for _, route := range new(Service).ListRoutes() {
		classes[route.Procedure] = route.Class
	}
	for procedure, expected := range map[string]admission.Class{
		puckettv1connect.StoreServiceCommitProcedure:         admission.ClassCall,
		puckettv1connect.StoreServiceGetOutcomeProcedure:     admission.ClassOutcome,
		puckettv1connect.StoreServiceResolveOutcomeProcedure: admission.ClassOutcome,
		puckettv1connect.StoreServiceListNodesProcedure:      admission.ClassHandshake,
	} {
		if actual, exists := classes[procedure]; !exists || actual != expected {
			t.Errorf("%s has class %d, expected %d", procedure, actual, expected)
		}
	}
}
