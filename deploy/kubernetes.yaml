# One agent in each pod, and two gateways, for Kubernetes 1.30 or later. docs/deployment.md has
# the commands that create the Secrets.
apiVersion: v1
kind: Service
metadata: {name: puckett}
spec:
  # It gives each pod a host name that follows its address. Nodes become ready only by reaching each other.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: puckett}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: puckett}
spec:
  # One less than the replicas of all StatefulSets. maxUnavailable would not count a StatefulSet whose only pod is absent.
  minAvailable: 2
  selector:
    matchLabels: {app.kubernetes.io/name: puckett}
---
# Each shard has one replica in each StatefulSet, so each of those needs its own availability zone.
apiVersion: v1
kind: List
items:
  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: puckett-zone0}
    spec:
      replicas: 1
      selector:
        matchLabels: &zone0 {app.kubernetes.io/name: puckett, app.kubernetes.io/component: zone0}
      template:
        metadata: {labels: *zone0}
        spec:
          nodeSelector: {topology.kubernetes.io/zone: AVAILABILITY_ZONE_0}
          <<: &pod
            automountServiceAccountToken: false
            terminationGracePeriodSeconds: 30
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
            containers:
              - name: agent
                image: puckett
                imagePullPolicy: IfNotPresent
                args: [agent, /var/lib/puckett, --stop-nodes, --seed, /etc/seed, --join-file, /etc/invitations/$(POD_NAME)]
                livenessProbe: {httpGet: {path: /healthz, port: 7398, scheme: HTTPS}, timeoutSeconds: 5, failureThreshold: 6}
                readinessProbe: {httpGet: {path: /readyz, port: 7398, scheme: HTTPS}, timeoutSeconds: 3, periodSeconds: 2}
                env:
                  - name: POD_NAME
                    valueFrom:
                      fieldRef: {fieldPath: metadata.name}
                  - name: NAMESPACE
                    valueFrom:
                      fieldRef: {fieldPath: metadata.namespace}
                  # The pod's name in the cluster. A new pod may start before DNS has its address.
                  - {name: PUCKETT_HOST, value: $(POD_NAME).puckett.$(NAMESPACE).svc}
                  - name: PUCKETT_INITIALIZE
                    valueFrom:
                      secretKeyRef: {name: puckett-seed, key: initialize, optional: true}
                # The AWS_* variables of a backup.
                envFrom: [{secretRef: {name: puckett-backup-environment, optional: true}}]
                # The nodes of the pod divide its memory limit.
                resources:
                  requests: {cpu: "2", memory: 8Gi}
                  limits: {memory: 8Gi}
                securityContext:
                  allowPrivilegeEscalation: false
                  readOnlyRootFilesystem: true
                  capabilities: {drop: [ALL]}
                volumeMounts:
                  - {name: state, mountPath: /var/lib/puckett}
                  - {name: seed, mountPath: /etc/seed, readOnly: true}
                  - {name: invitations, mountPath: /etc/invitations, readOnly: true}
                  - {name: backup-key, mountPath: /etc/puckett, readOnly: true}
            volumes:
              - name: seed
                secret:
                  secretName: puckett-seed
                  optional: true
                  defaultMode: 0440
                  items:
                    - {key: cluster.yaml, path: cluster.yaml}
                    - {key: ca.pem, path: credentials/ca.pem}
                    - {key: node.pem, path: credentials/node.pem}
                    - {key: node-key.pem, path: credentials/node-key.pem}
                    - {key: tokens.json, path: credentials/tokens.json}
                    - {key: admin.token, path: credentials/admin.token}
                    - {key: write.token, path: credentials/write.token}
                    - {key: read.token, path: credentials/read.token}
              - {name: invitations, secret: {secretName: puckett-invitations, optional: true, defaultMode: 0440}}
              - {name: backup-key, secret: {secretName: puckett-backup-key, optional: true, defaultMode: 0440}}
      <<: &set
        serviceName: puckett
        # OrderedReady would wait for an unready pod before it creates the next.
        podManagementPolicy: Parallel
        # A RollingUpdate would delete a pod of each zone at once, and ignores the PodDisruptionBudget. rollout.sh evicts them instead.
        updateStrategy: {type: OnDelete}
        # The storage class must have volumeBindingMode: WaitForFirstConsumer, or a volume can be in another zone.
        volumeClaimTemplates:
          - metadata: {name: state}
            spec:
              accessModes: [ReadWriteOnce]
              resources:
                requests: {storage: 100Gi}
  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: puckett-zone1}
    spec:
      replicas: 1
      selector:
        matchLabels: &zone1 {app.kubernetes.io/name: puckett, app.kubernetes.io/component: zone1}
      template:
        metadata: {labels: *zone1}
        spec:
          nodeSelector: {topology.kubernetes.io/zone: AVAILABILITY_ZONE_1}
          <<: *pod
      <<: *set
  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: puckett-zone2}
    spec:
      replicas: 1
      selector:
        matchLabels: &zone2 {app.kubernetes.io/name: puckett, app.kubernetes.io/component: zone2}
      template:
        metadata: {labels: *zone2}
        spec:
          nodeSelector: {topology.kubernetes.io/zone: AVAILABILITY_ZONE_2}
          <<: *pod
      <<: *set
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
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: puckett-gateway}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: puckett-gateway}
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
            - {name: gateway, mountPath: /var/lib/puckett/cluster.yaml, subPath: cluster.yaml, readOnly: true}
            - {name: gateway, mountPath: /var/lib/puckett/catalog.json, subPath: catalog.json, readOnly: true}
            # The gateway writes the tokens that it gets from the agents here.
            - {name: credentials, mountPath: /var/lib/puckett/credentials}
            - {name: gateway, mountPath: /var/lib/puckett/credentials/ca.pem, subPath: ca.pem, readOnly: true}
            - {name: gateway, mountPath: /etc/gateway, readOnly: true}
      volumes:
        - {name: credentials, emptyDir: {}}
        # A gateway gets neither the node key nor the secret of any caller's token.
        - {name: gateway, secret: {secretName: puckett-gateway, defaultMode: 0440}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: puckett-gateway}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: puckett-gateway}
