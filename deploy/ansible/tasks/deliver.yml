# Puts the program and the node's folder on its machine, and leaves the process as it is. The two go together, since an
# older program refuses a venue file that has a newer key.

- name: Install the package
  when: node.installed.version | default('') != wanted.version
  block:
    - name: Copy the package
      ansible.builtin.copy: { src: "{{ package }}", dest: "/var/cache/kestrel-{{ inventory_hostname }}.deb", mode: "0644" }

    # Ansible's apt module would need python3-apt, and so a machine that reaches a mirror.
    - name: Unpack it
      ansible.builtin.command:
        argv: [apt-get, install, --yes, --allow-downgrades, -o, "DPkg::Lock::Timeout=120", "/var/cache/kestrel-{{ inventory_hostname }}.deb"]
      environment: { DEBIAN_FRONTEND: noninteractive }
      changed_when: true

- name: Install ffmpeg
  ansible.builtin.shell:
    cmd: apt-get update && apt-get install --yes --no-install-recommends -o DPkg::Lock::Timeout=120 ffmpeg
    creates: /usr/bin/ffmpeg
  environment: { DEBIAN_FRONTEND: noninteractive }
  when: camera

- name: Set the kernel for an edge
  when: role in ['edge', 'link']
  block:
    - name: Keep the kernel's settings for every boot
      ansible.builtin.file: { src: /usr/share/kestrel/kestrel-link.sysctl, dest: /etc/sysctl.d/60-kestrel.conf, state: link }

    - name: Apply them now
      ansible.builtin.command: /lib/systemd/systemd-sysctl /etc/sysctl.d/60-kestrel.conf
      changed_when: false

- name: Make the folder that the machine's nodes share
  ansible.builtin.file: { path: /var/lib/kestrel, state: directory, owner: root, group: root, mode: "0755" }

- name: Make the node's folder
  ansible.builtin.file: { path: "{{ folder }}/data", state: directory, owner: "{{ user }}", group: "{{ user }}", mode: "0700" }

- name: Copy its keys and the venue file
  ansible.builtin.copy:
    { src: "{{ hall_folder }}/{{ item }}", dest: "{{ folder }}/", owner: "{{ user }}", group: "{{ user }}", mode: "0600", directory_mode: "0700" }
  loop: [keys, venue.yaml]
  diff: false # it would print the keys
  register: copied

- name: Make the copies outlast a power cut
  ansible.builtin.shell: cd {{ folder }} && sync keys/* keys venue.yaml . ..
  when: copied is changed
  changed_when: false
