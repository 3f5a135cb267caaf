#!/bin/sh
# Replaces the pods of kubernetes.yaml that have an outdated template: rollout.sh NAMESPACE
# The PodDisruptionBudget refuses an eviction unless all other pods are ready, so no shard loses its majority.
set -eu
namespace=${1:?usage: rollout.sh NAMESPACE}

get_field() { kubectl -n "$namespace" get "$1" -o "jsonpath={$2}"; }

evict_pod() {
  printf '{"apiVersion":"policy/v1","kind":"Eviction","metadata":{"name":"%s"}}' "$1" |
    kubectl create --raw "/api/v1/namespaces/$namespace/pods/$1/eviction" -f - > /dev/null
}

# The manifest of the previous release has one StatefulSet, and a budget with maxUnavailable.
sets=$(kubectl -n "$namespace" get statefulsets -o name | grep -E '/puckett(-zone[0-2])?$')
pod_count=0
revisions=
for set in $sets; do
  generation=$(get_field "$set" .metadata.generation)
  kubectl -n "$namespace" wait "$set" "--for=jsonpath={.status.observedGeneration}=$generation"
  pod_count=$((pod_count + $(get_field "$set" .spec.replicas)))
  revisions="$revisions,controller-revision-hash!=$(get_field "$set" .status.updateRevision)"
done
min_available=$(get_field poddisruptionbudget/puckett .spec.minAvailable)
if [ -n "$min_available" ] && [ "$min_available" != $((pod_count - 1)) ]; then
  echo "minAvailable of the PodDisruptionBudget is $min_available, expected $((pod_count - 1)) for $pod_count pods." >&2
  exit 1
fi

while :; do
  pods=$(kubectl -n "$namespace" get pods -l "app.kubernetes.io/name=puckett$revisions" -o 'jsonpath={.items[*].metadata.name}')
  [ -n "$pods" ] || break
  # Each pod is tried, because only an unready one may be evictable.
  for pod in $pods; do
    if evict_pod "$pod"; then echo "Evicted $pod."; fi
  done
  sleep 5
done
for set in $sets; do
  kubectl -n "$namespace" wait "$set" "--for=jsonpath={.status.readyReplicas}=$(get_field "$set" .spec.replicas)" --timeout=1h
done
