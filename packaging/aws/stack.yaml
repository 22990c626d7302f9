AWSTemplateFormatVersion: "2010-09-09"
Description: One Causeway domain, with two relays and a launch template for its nodes

Parameters:
  Domain:
    Type: String
    AllowedPattern: "[a-z][a-z0-9-]*"
  Zone:
    Type: AWS::EC2::AvailabilityZone::Name
    Description: One zone holds all machines, since traffic between zones is slower and is charged
  Image:
    Type: AWS::EC2::Image::Id
    Description: Amazon Linux 2023
  RelayType:
    Type: String
  DiskGb:
    Type: Number
    Description: A node's disk holds its snapshots, which take up to five times its ranks' packed memory

Resources:
  Network:
    Type: AWS::EC2::VPC
    Properties: {CidrBlock: 10.77.0.0/16, EnableDnsSupport: true, EnableDnsHostnames: true}
  Gateway:
    Type: AWS::EC2::InternetGateway
  GatewayAttachment:
    Type: AWS::EC2::VPCGatewayAttachment
    Properties: {VpcId: !Ref Network, InternetGatewayId: !Ref Gateway}
  Routes:
    Type: AWS::EC2::RouteTable
    Properties: {VpcId: !Ref Network}
  WayOut:
    Type: AWS::EC2::Route
    DependsOn: GatewayAttachment
    Properties: {RouteTableId: !Ref Routes, DestinationCidrBlock: 0.0.0.0/0, GatewayId: !Ref Gateway}
  # Nodes have no public address. They reach the bucket and Amazon Linux's packages through this.
  BucketEndpoint:
    Type: AWS::EC2::VPCEndpoint
    Properties:
      VpcId: !Ref Network
      ServiceName: !Sub com.amazonaws.${AWS::Region}.s3
      VpcEndpointType: Gateway
      RouteTableIds: [!Ref Routes]
  RelaySubnet:
    Type: AWS::EC2::Subnet
    Properties: {VpcId: !Ref Network, CidrBlock: 10.77.0.0/24, AvailabilityZone: !Ref Zone}
  NodeSubnet:
    Type: AWS::EC2::Subnet
    Properties: {VpcId: !Ref Network, CidrBlock: 10.77.128.0/17, AvailabilityZone: !Ref Zone}
  RelayRoutes:
    Type: AWS::EC2::SubnetRouteTableAssociation
    Properties: {SubnetId: !Ref RelaySubnet, RouteTableId: !Ref Routes}
  NodeRoutes:
    Type: AWS::EC2::SubnetRouteTableAssociation
    Properties: {SubnetId: !Ref NodeSubnet, RouteTableId: !Ref Routes}

  Inside:
    Type: AWS::EC2::SecurityGroup
    Properties:
      GroupDescription: Any port, from the hosts of the domain
      VpcId: !Ref Network
      SecurityGroupIngress:
        - {IpProtocol: tcp, FromPort: 0, ToPort: 65535, CidrIp: 10.77.0.0/16}
        - {IpProtocol: udp, FromPort: 0, ToPort: 65535, CidrIp: 10.77.0.0/16}
  Border:
    Type: AWS::EC2::SecurityGroup
    Properties:
      GroupDescription: The relay port, from the relays that the last publish found in the cluster file
      VpcId: !Ref Network

  Bucket:
    Type: AWS::S3::Bucket
  NodeRole:
    Type: AWS::IAM::Role
    Properties:
      AssumeRolePolicyDocument:
        Version: "2012-10-17"
        Statement: [{Effect: Allow, Principal: {Service: ec2.amazonaws.com}, Action: "sts:AssumeRole"}]
      Policies:
        - PolicyName: boot
          PolicyDocument:
            Version: "2012-10-17"
            Statement:
              - Effect: Allow
                Action: s3:GetObject
                Resource: [!Sub "${Bucket.Arn}/all/*", !Sub "${Bucket.Arn}/agent/*"]
  RelayRole:
    Type: AWS::IAM::Role
    Properties:
      AssumeRolePolicyDocument:
        Version: "2012-10-17"
        Statement: [{Effect: Allow, Principal: {Service: ec2.amazonaws.com}, Action: "sts:AssumeRole"}]
      Policies:
        - PolicyName: boot
          PolicyDocument:
            Version: "2012-10-17"
            Statement:
              - Effect: Allow
                Action: s3:GetObject
                Resource: [!Sub "${Bucket.Arn}/all/*", !Sub "${Bucket.Arn}/relay/*"]
  NodeProfile:
    Type: AWS::IAM::InstanceProfile
    Properties: {Roles: [!Ref NodeRole]}
  RelayProfile:
    Type: AWS::IAM::InstanceProfile
    Properties: {Roles: [!Ref RelayRole]}

  Relay0Address:
    Type: AWS::EC2::EIP
    DependsOn: GatewayAttachment
    Properties: {Domain: vpc}
  Relay1Address:
    Type: AWS::EC2::EIP
    DependsOn: GatewayAttachment
    Properties: {Domain: vpc}

  RelayTemplate:
    Type: AWS::EC2::LaunchTemplate
    Properties:
      LaunchTemplateName: !Sub ${AWS::StackName}-relay
      LaunchTemplateData:
        ImageId: !Ref Image
        InstanceType: !Ref RelayType
        IamInstanceProfile: {Arn: !GetAtt RelayProfile.Arn}
        SecurityGroupIds: [!Ref Inside, !Ref Border]
        MetadataOptions: {HttpTokens: required, InstanceMetadataTags: enabled}
        InstanceInitiatedShutdownBehavior: terminate
        UserData:
          Fn::Base64: !Sub |
            #!/bin/bash
            aws s3 cp s3://${Bucket}/all/boot /root/boot && bash /root/boot relay ${Domain} ${Bucket} || poweroff
  NodeTemplate:
    Type: AWS::EC2::LaunchTemplate
    Properties:
      LaunchTemplateName: !Sub ${AWS::StackName}-node
      LaunchTemplateData:
        ImageId: !Ref Image
        IamInstanceProfile: {Arn: !GetAtt NodeProfile.Arn}
        SecurityGroupIds: [!Ref Inside]
        MetadataOptions: {HttpTokens: required, InstanceMetadataTags: enabled}
        # A machine whose boot fails, as for want of a name, ends itself.
        InstanceInitiatedShutdownBehavior: terminate
        BlockDeviceMappings:
          - DeviceName: /dev/xvda
            Ebs: {VolumeType: gp3, VolumeSize: !Ref DiskGb, Encrypted: true, DeleteOnTermination: true}
        UserData:
          Fn::Base64: !Sub |
            #!/bin/bash
            aws s3 cp s3://${Bucket}/all/boot /root/boot && bash /root/boot agent ${Domain} ${Bucket} || poweroff

Outputs:
  Bucket: {Value: !Ref Bucket}
  Border: {Value: !Ref Border}
  RelaySubnet: {Value: !Ref RelaySubnet}
  NodeSubnet: {Value: !Ref NodeSubnet}
  Relay0: {Value: !Ref Relay0Address}
  Relay1: {Value: !Ref Relay1Address}
