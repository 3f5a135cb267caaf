# Four shards in three pods, and two gateways, for Kubernetes 1.30 or later. docs/deployment.md has
# the commands that create the ConfigMaps and Secrets.
apiVersion: v1
kind: Service
metadata: {name: puckett}
spec:
  # It gives each pod a host name that follows its address. Nodes become ready only by reaching each other.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: puckett}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: puckett}
spec:
  serviceName: puckett
  # Pod r is zone r, and has replica r of every shard.
  replicas: 3
  # OrderedReady would wait for the first pod, which is not ready without a second.
  podManagementPolicy: Parallel
  # With Parallel, a RollingUpdate deletes a pod while another is unready, and ignores the PodDisruptionBudget.
  # rollout.sh evicts the pods instead. The null removes the default of an existing StatefulSet.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  selector:
    matchLabels: {app.kubernetes.io/name: puckett}
  template:
    metadata:
      labels: {app.kubernetes.io/name: puckett}
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 25
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: puckett}
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: topology.kubernetes.io/zone
                labelSelector:
                  matchLabels: {app.kubernetes.io/name: puckett}
      # One container for each shard s, whose HTTP port is 7400 + 2s.
      containers:
        - &node
          name: shard-0
          args: [node, --id, 0.$(ZONE)]
          livenessProbe: {httpGet: {path: /healthz, port: 7400, scheme: HTTPS}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: 7400, scheme: HTTPS}, timeoutSeconds: 3, periodSeconds: 2}
          image: puckett
          imagePullPolicy: IfNotPresent
          env:
            - name: ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
            - name: NAMESPACE
              valueFrom:
                fieldRef: {fieldPath: metadata.namespace}
            # The pod's name in cluster.yaml. A new pod may start before DNS has its address.
            - {name: PUCKETT_HOST, value: puckett-$(ZONE).puckett.$(NAMESPACE).svc}
            - name: PUCKETT_INITIALIZE
              valueFrom:
                configMapKeyRef: {name: puckett-first-start, key: initialize, optional: true}
            - {name: GOMAXPROCS, value: "2"}
          resources:
            requests: {cpu: 500m, memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: state, mountPath: /var/lib/puckett}
            - {name: cluster, mountPath: /var/lib/puckett/cluster.yaml, subPath: cluster.yaml, readOnly: true}
            # Without subPath, so that running nodes see a change of the Secret.
            - {name: credentials, mountPath: /var/lib/puckett/credentials, readOnly: true}
        - <<: *node
          name: shard-1
          args: [node, --id, 1.$(ZONE)]
          livenessProbe: {httpGet: {path: /healthz, port: 7402, scheme: HTTPS}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: 7402, scheme: HTTPS}, timeoutSeconds: 3, periodSeconds: 2}
        - <<: *node
          name: shard-2
          args: [node, --id, 2.$(ZONE)]
          livenessProbe: {httpGet: {path: /healthz, port: 7404, scheme: HTTPS}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: 7404, scheme: HTTPS}, timeoutSeconds: 3, periodSeconds: 2}
        - <<: *node
          name: shard-3
          args: [node, --id, 3.$(ZONE)]
          livenessProbe: {httpGet: {path: /healthz, port: 7406, scheme: HTTPS}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: 7406, scheme: HTTPS}, timeoutSeconds: 3, periodSeconds: 2}
      volumes:
        - {name: cluster, configMap: {name: puckett-cluster}}
        - {name: credentials, secret: {secretName: puckett-credentials, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: puckett}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: puckett}
---
apiVersion: v1
kind: Service
metadata: {name: puckett-gateway}
spec:
  selector: {app.kubernetes.io/name: puckett-gateway}
  ports: [{name: api, port: 7399}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: puckett-gateway}
spec:
  replicas: 2
  selector:
    matchLabels: {app.kubernetes.io/name: puckett-gateway}
  template:
    metadata:
      labels: {app.kubernetes.io/name: puckett-gateway}
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: gateway
          image: puckett
          imagePullPolicy: IfNotPresent
          args: [gateway, --listen, ":7399", --tls-certificate, /etc/gateway/gateway.pem, --tls-key, /etc/gateway/gateway-key.pem]
          env:
            - {name: PUCKETT_TOKEN_FILE, value: /etc/gateway/gateway.token}
          livenessProbe: {httpGet: {path: /healthz, port: 7399, scheme: HTTPS}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: 7399, scheme: HTTPS}, timeoutSeconds: 3, periodSeconds: 5}
          resources:
            requests: {cpu: "1", memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: cluster, mountPath: /var/lib/puckett, readOnly: true}
            - {name: gateway, mountPath: /etc/gateway, readOnly: true}
      volumes:
        - name: cluster
          projected:
            sources:
              - configMap: {name: puckett-cluster}
              # A gateway gets neither the node key nor the secret of any caller's token.
              - secret:
                  name: puckett-credentials
                  items: [{key: ca.pem, path: credentials/ca.pem}, {key: tokens.json, path: credentials/tokens.json}]
        - {name: gateway, secret: {secretName: puckett-gateway, defaultMode: 0440}}
