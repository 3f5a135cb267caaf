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

generation=$(get_field statefulset/puckett .metadata.generation)
kubectl -n "$namespace" wait statefulset/puckett "--for=jsonpath={.status.observedGeneration}=$generation"
while :; do
  revision=$(get_field statefulset/puckett .status.updateRevision)
  pods=$(kubectl -n "$namespace" get pods -l "app.kubernetes.io/name=puckett,controller-revision-hash!=$revision" -o 'jsonpath={.items[*].metadata.name}')
  [ -n "$pods" ] || break
  # Each pod is tried, because only an unready one may be evictable.
  for pod in $pods; do
    if evict_pod "$pod"; then echo "Evicted $pod."; fi
  done
  sleep 5
done
kubectl -n "$namespace" wait statefulset/puckett "--for=jsonpath={.status.readyReplicas}=$(get_field statefulset/puckett .spec.replicas)" --timeout=1h
